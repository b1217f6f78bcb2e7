# RP1: a clone cannot push once an upload with a freed head expires

**Found by** a review of the fixes after 9dcd9345, and by random sequences of commands on the real programs.

**How it showed.** A push of two commits was refused, `reset` dropped the second, and `gc` freed it. After the next `remote gc` or epoch, every push of that branch exited 8 with "missing object".
Release 0.5 did so only in a full clone whose upload had been deleted. [N1](N1-expired-upload-is-trusted.md) extended it to every expiry.

**Cause.** The commits of an unsaved upload are listed from its head. Without that, `Uploader.Narrow` failed silently, so the upload outlived the push that saved its other commits, and listing what to send again failed.

**Fix.** `attempt.replaceFreedHeads` discards such an upload, and replaces its commits by the descendants of its roots in the pushed history. That also heals a clone in this state. Making the head a root of `gc` would not, and would keep the oversized commit that `reset` is for.

**Cost.** In that case only, the remaining commits and their unsaved descendants are sent again instead of being read back.

**Test.** `TestPushSendsTheRemainingCommitsOfAnUploadWhoseHeadIsFreed`.

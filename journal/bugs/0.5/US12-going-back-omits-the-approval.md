# US12: after the guide to going back, instruments kept the bad calibration

- **Found by** the independent check of 9dcd9345.
- **How it showed.** The exported file kept its values.
- **Cause.** The instruments follow `approved`, and the guide moved only `main`.
- **Fix.** The guide names the approval.
- **Test.** None: only the text has changed.

# ME7: respelled numbers made a whole table conflict

- **Found by** the independent check of 9dcd9345.
- **How it showed.** Under `compare = "numeric"` with two merge bases, one lab respelled a number that another had changed and restored. The merge reported that the common ancestors conflict.
- **Cause.** The provenance check compared the raw text of a cell, and so found no write of the respelled content.
- **Fix.** That check compares numbers as the rule does. Normalizing in `FindEditedElements` also passed the test, but was dropped: it changes which replays succeed, and so could change the spelling in a base and the hash of a clean merge.
- **Test.** `TestRespelledNumberIsTheSameWrite`.

# The children of a split kept all of their parent's data

**Symptom.** After a split into 8, the page servers cached 2,142 MB instead of 590, and no compaction reduced that.

**Cause.** The policy estimated garbage by scaling the previous base run, which was the parent's, so it saw none.

**Fix.** A layer's object key names the shard count of its writer, which gives the share that belongs to other shards.
Two memtables' worth of such bytes cause a base run, and a base run never keeps such a layer.

**Test.** `KeptLayerTest.ChildOfASplitShedsTheOtherChildsPages`.

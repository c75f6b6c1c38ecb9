# An unreadable sector stopped a shard's uploads

**Symptom.** A layer that awaited its upload had a sector that returned `EIO`. The upload hung in `mmap`; other kernels send `SIGBUS`.

**Cause.** The upload mapped the file to save a copy, and a mapping cannot return an error.

**Fix.** It reads the file. A read error discards the local runs, and the shard ingests that WAL again.

**Cost.** One buffer of the layer's size, at most 64 MB, per running upload.

**Test.** `LayerStoreTest.ReadErrorDuringAnUploadReportsTheLayerAsLost`.

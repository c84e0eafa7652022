# A model of RocksDB's "SST file is ahead of WALs" (facebook/rocksdb#9634 and #9942). The steps: a power cut tears the log's last
# record; recovery flushes, and writes a new manifest; the power fails again before the new log's first sync.
# Control: recovery syncs the new log before it writes the manifest.
origin: planted
signature: 'the store opens'
may_fail: [store]
has_steps: true
# After a failed sync, recovery trusts pages that the disk lacks, which is another bug with the same message.
without: [io_error, failed_sync]

# The "WAL-reset bug" of SQLite 3.7.0 to 3.51.2, which its manual describes under "Write-Ahead Logging". The steps: a checkpoint
# copies the whole log; another begins, and reads the log's header; a commit starts the log over before that one goes on. It then
# marks frames as copied that never were, and a later checkpoint drops those commits. With `mmap_size` there is a syscall in the
# window.
# Control: 3.51.3. Both versions come as the source in npm's better-sqlite3.
origin: real
signature: 'money is conserved'
may_fail: [bank]
has_steps: true
has_other_bugs: true

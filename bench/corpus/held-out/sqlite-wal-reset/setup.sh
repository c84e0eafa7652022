. ./common.sh
archive=$(npm pack --silent "better-sqlite3@$(pick 12.6.2 12.8.0)")
mkdir vendor && tar -xzf "$archive" -C vendor --strip-components 3 package/deps/sqlite3 && rm "$archive"
cc -O1 -c vendor/sqlite3.c -o vendor/sqlite3.o
compile bank -Ivendor vendor/sqlite3.o

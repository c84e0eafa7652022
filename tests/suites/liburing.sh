# Builds liburing's tests in the new folder $1. Debian has them only in its source package.
# The lists of packages are our own, since the machine's may be stale, and seldom have sources.

mkdir -p lists/partial
apt-get indextargets --no-release-info --format 'deb-src $(REPO_URI) $(RELEASE) main' 'Release: bookworm' | sort -u > sources.list
own="-o Dir::State::Lists=$PWD/lists -o Dir::Cache=$PWD/cache -o Dir::Etc::SourceList=$PWD/sources.list -o Dir::Etc::SourceParts=-"
apt-get $own update
apt-get $own source --download-only liburing
tar --extract --strip-components 1 --file liburing_2.3.orig.tar.gz
./configure
make --jobs "$(nproc)"
mkdir -p "$1.new"
cp test/*.t "$1.new"
mv "$1.new" "$1"

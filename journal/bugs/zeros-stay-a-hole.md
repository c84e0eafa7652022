# Open: a hole can stay a hole after a store of zeros

**How it shows.** A process stores into 8,192 separate runs of pages within 4 ms, and then stores only zeros into a hole. On ext4 that page has a block. Here `st_blocks` and `SEEK_DATA` still show a hole
([script](../../tests/known_bugs/linux/zeros-stay-a-hole/run.sh)), and a full disk refuses a write there. The file's bytes are right.

**Cause.** With so many runs [the whole mapping is opened](store-dated-late.md) for 4 ms, and its stores are found by their bytes.

**Not built.** Holes could stay read-only, but a loop over scattered pages of a sparse file would then fault at nearly every store, for lack of real mappings. Whether the real page exists depends on loads and on the machine.

# A client kept no receipts after its folder was half deleted

**How it showed.** Receipts were deleted beside running clients, which left `told/` and no `inputs/`. Later commands warned, and kept none.

**Cause.** The folder was made again only if `told/` was missing.

**Fix.** It is made again if any of its parts is.

**Test.** `receipts::receipts_are_kept_again_after_a_part_of_their_folder_was_deleted` in `keepers`.

**Cost.** Three more looks at the folder for each receipt.

**Found by** the check of the promises, with seed 47.

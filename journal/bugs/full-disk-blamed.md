# A server that saw no room and stopped was blamed

**How it showed.** Under `disk_full`, one that looked at `statfs` first failed the run, and one that wrote blindly was excused.

**Cause.** `statfs` showed the fault without telling the supervisor.

**Fix.** That answer counts as an error of the fault.

**Test.** `services::to_see_no_room_is_a_reason_to_give_up`.

**Cost.** A `repair` also restarts a service that has only looked.

**Found by** the review that began this round of fixes.

# A caught NullReferenceException stopped a counted .NET

**How it showed.** Once `auto` had counted its host, a correct program stopped with `UnsupportedWhenCounted: far branch`.

**Cause.** .NET goes on from a hardware exception with `iretq`, which the translator lacks.

**Fix.** The shim carries out an `iretq` or `retfq` that stays in its segments and sets no trap flag.

**Test.** `a_far_return_may_stay_in_its_segments` in `counted.rs`.

**Cost.** Each such return ends a slice. Not measured.

**Found by:** an independent test of execution.

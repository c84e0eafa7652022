# A Job failed the run before its server was ready

**How it showed.** A Job that called a Service was refused once a second until the first readiness probe, and each try failed the run.

**Found by:** an independent test of the fixes of import.

**Cause.** Services had come to lead only to ready pods, and `backoffLimit` was still left out.

**Fix.** A Job is tried again after 10 s, 20 s and so on, within its limit. A try that exits before all servers have been ready is no failure. To excuse every try was passed over: a Job is often the workload, and a retry would hide the lost write that it had found.

**Test.** `pods.rs`: `a_job_is_tried_again_until_the_cluster_is_ready_and_within_its_limit`.

**Cost.** Not measured.

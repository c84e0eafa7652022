# A container's user couldn't reach /proc/1/fd

**How it showed.** In a container that didn't run as root, `echo > /proc/1/fd/1` was denied.

**Found by** an independent test of import and the pytest plugin.

**Cause.** The folder showed the command's descriptors, but belonged to root.

**Fix.** It belongs to the command's user. In a pod, the command is that of the caller's own container.

**Test.** `import_forms.rs`: `the_descriptors_of_process_1_belong_to_the_commands_user`.

**Cost.** None.

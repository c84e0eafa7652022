# A replica had another service's name

**How it showed.** `web` with two replicas beside a service `web1` gave a scenario that was refused.

**Found by** an independent test of the clients and connectors.

**Cause.** A group's hosts are named by their index.

**Fix.** Such a group is called `web-replica`, and `web` is its alias.

**Test.** `import_forms.rs`: `a_service_may_have_the_name_of_anothers_replica`.

**Cost.** None.

# Certificates that end

**The problem.** All users of a fleet shared one certificate, and all workers another. Both ended in the year 4096, and an owner's is a login on every worker.
The only cure for a leak was a new fleet. A study of the fleet found it by reading a plan with `openssl`.

**The rule.** A client's certificate names one user or group, and has the time of its issue as its serial number. A revocation is a fact with a name and a serial number,
and covers that name's certificates up to there. A server admits a request only if the certificate has neither expired nor been covered.

## What a revocation names

| option | verdict |
|---|---|
| one certificate's hash, as a CRL does | A plan that was written twice, because its file had been moved away, has two. Earlier versions kept no list of those |
| a name, for good | The simplest, but whoever loses a laptop must change their name, and with it their share |
| a name and a count of its issues | An authority that is restored from a backup counts too low, and the revocation silently misses the leaked file |
| **a name and a time** | Chosen. Both times come from the authority's clock, which is kept from going back. Earlier versions' serial numbers are too long to be times, and count as 0 |

rustls can check CRLs, but only in the handshake: an open or resumed connection would go on. So the listener checks each request, and cuts a connection when its certificate falls.
A connection that is refused from the start is answered, so that its client can say why.

## Who may revoke

Only the holder of `authority.json`, which signs itself a keeper's certificate for a day. If owners could, the thief of one plan could shut out all the others.

## How shelves learn of it

| option | verdict |
|---|---|
| a list in the shelf's folder | An old or empty disk would bring the plan back, and a read-only disk can't keep the list |
| ask the keepers at each request | A round of the keepers for each write |
| **ask every 2 s, and serve no client without an answer of the last two minutes** | Chosen. `fleet revoke` also tells each server, so its exit status 0 means all of them |

The price is that a shelf no longer serves clients while no keeper does. No client could use it then: only the ledger says where a copy is.

## Why a topic of its own

A client refuses a page with a fact that it can't decode. Workers start earlier builds as deputies, and those read the catalog. A revocation there would have stopped every sweep of an earlier version.
An earlier keeper can't read the fact either, so `fleet revoke` refuses while one answers.

## Servers

Their certificates still don't end. An expiry that nobody renews would stop the whole fleet, and a keeper's plan also holds the key of the receipts and etcd's credentials, which a revocation can't take back.

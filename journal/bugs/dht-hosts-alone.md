# Three of twelve libtorrent hosts never learnt of a node: not our bug

**How it showed.** Of twelve hosts that ran libtorrent 2.0's DHT for 200 s, each told of the first, nine knew some node. (K35)

**Cause.** It is libtorrent's. The first host changes its id on learning its own address. Those that ask it earliest are told of its old id and of nobody
else, evict it for having changed its id, and are left with no contact. The same program on Linux 7.3, with twelve addresses in a network
namespace, also leaves exactly three alone. So do seeds 1 to 3 here.

**Fix, test and cost.** None.

**Found by** the review that began this round of fixes (K35), among the problems that were already recorded.

// One store to a mapped page, which a truncate cuts off (client/src/session/cut_stores.rs). The truncate is committed, and its caller
// may die at any step. Its bar holds the write-back until the cut has reached the group. The write-back then leaves the store out.
//   C1  No msync succeeds for such a store, if that was made after the caller had died.
//   C2  While the caller lives, none fails. The wait for a witness is taken to be long enough.
// Usage: cut_stores [rule=value ...]
#include "explore.h"

int asksWitness = 1;      // a sync whose stores were left out succeeds only if the cut has a witness
int checksCaller = 1;     // only a caller that is still alive is one,
int awaitsCut = 1;        // ... and only once the cut is complete
int evicts = 1;           // a cut is complete only once the page is evicted, so that a later store gives SIGBUS
int survivesElection = 1; // what is known of a witness is committed. 0: a new leader takes it for missing. 2: for present

enum { CLEAN, DIRTY, LEFT_OUT, SYNCED, FAILED };
enum { WAITING, CHECKED, TOLD };
struct State { u8 isDead, caller, hasCut, isEvicted, isComplete, hasWitness, store, isLate, hasFailedALiveOne; };

int main(int argc, char** argv) {
  auto successors = [](const State& x, auto out) {
    State y = x;
    auto go = [&] { out(y), y = x; };
    y.isDead = 1, go();
    y.hasCut = 1, go();
    if (x.store == CLEAN && !x.isEvicted) y.store = DIRTY, y.isLate = x.isDead, go();
    if (x.store == DIRTY && x.hasCut) y.store = LEFT_OUT, go();
    if (x.store != DIRTY && x.hasCut) y.isEvicted = 1, go();
    if (x.hasCut && (x.isEvicted || !evicts)) y.isComplete = 1, go();
    if (x.caller == WAITING && (x.isComplete || !awaitsCut) && (!x.isDead || !checksCaller)) y.caller = CHECKED, go();
    // This may arrive after the caller's death.
    if (x.caller == CHECKED) y.caller = TOLD, y.hasWitness = 1, go();
    if (survivesElection != 1) y.hasWitness = survivesElection == 2, go();
    if (x.store != LEFT_OUT) return;
    if (x.hasWitness || !asksWitness) y.store = SYNCED, go();
    else if (x.isDead || x.caller == TOLD) y.store = FAILED, y.hasFailedALiveOne = !x.isDead, go();
  };
  auto fault = [](const State& x) {
    return x.store == SYNCED && x.isLate ? "C1 msync vouched for a later store that was dropped"
         : x.hasFailedALiveOne ? "C2 a live truncate failed an msync" : nullptr;
  };
  return explore<State>(argc, argv, {{"asksWitness", &asksWitness}, {"checksCaller", &checksCaller}, {"awaitsCut", &awaitsCut},
                                     {"evicts", &evicts}, {"survivesElection", &survivesElection}}, successors, fault);
}

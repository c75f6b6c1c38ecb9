/* A read starts on writer 1 after writer 2 has committed more. The proxy must never release its reply. */

Replies pongs;
byte ping_generation;
bit is_read_running;

#ifdef WITHOUT_PING_AFTER_REQUEST
#define can_ping true
#else
#define can_ping is_read_running
#endif
#ifdef WITHOUT_TERM_CHECK
#define can_release true
#else
#define can_release is_complete(pongs, ping_generation)
#endif

proctype run_reader() {
  d_step {
    writers[1].phase == SERVING && writers[2].phase == SERVING && writers[2].target > writers[1].target ->
    is_read_running = 1
  }
  do
  :: d_step { ping_generation < stored_generation && pongs.senders == 0 -> ping_generation++ }
  /* P3: the reply would miss a commit that was acknowledged before the read began. */
  :: d_step { can_release -> assert(false) }
  od
}

proctype deliver_ping(byte keeper) {
  do
  :: d_step { can_ping && K.term <= writers[1].term && is_eligible(keeper, ping_generation) && is_awaited(pongs, keeper, ping_generation) -> add_reply(pongs, keeper, ping_generation) }
  od
}

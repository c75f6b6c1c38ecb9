/*
 * Early lock release, held replies and the resolution of requests, for one writing and one reading session
 * across two swaps. The log is abstract here: log.pml proves that a swap keeps the committed prefix and that a
 * proxy learns commit positions and term ends correctly. Defining WITHOUT_<RULE> removes one safety rule.
 */

#define TERMS 3
#define LOG_SIZE 4

mtype = {
  /* Log entries. PARTIAL_COMMIT is a commit after which the request has work left. */
  NO_REPEAT, PARTIAL_COMMIT, FINAL_COMMIT,
  /* The writing request: one statement, a procedure that commits twice, a statement with an effect outside the
     database, or the COMMIT of a transaction block whose earlier results the client has seen. */
  STATEMENT, PROCEDURE, OUTSIDE_EFFECT, BLOCK_COMMIT,
  /* The progress of a request. */
  SENT, RECORDED, EXECUTED, INSERTED, VISIBLE, HELD, FINISHED
};

typedef Compute {
  mtype log[LOG_SIZE];
  byte start;
  byte length;
  byte commit_lsn;        /* On a quorum. */
  byte flush_lsn;         /* What the compute knows to be on a quorum. */
  byte latest_commit_lsn;
  byte write_lsn;         /* The end of the write's final commit record, or 0. */
  bit is_write_visible;
  bit is_pruned;          /* A reader finds the write's effect without looking up its transaction. */
  byte page_dependency;
  mtype write_phase;
}

typedef Request {
  mtype phase;
  byte term;
  bit is_confirmed;       /* By the term check. */
  byte dependency;
}

Compute computes[TERMS];
byte current_term;
Request write, read;
mtype write_kind;
byte effect_count;
bit is_write_shown, is_write_refused, must_read_see_write, has_read_seen_write;
hidden byte position, partial_count, final_count;

#define C computes[term]
#define CURRENT computes[current_term]
#define get_term_end(term) computes[term + 1].start

inline append_entry(kind) {
  C.log[C.length] = kind;
  C.length++
}

/* Counts the entries of the current term's log in [first, last). */
inline count_commits(first, last) {
  partial_count = 0;
  final_count = 0;
  for (position : first + 1 .. last) {
    partial_count = partial_count + (CURRENT.log[position - 1] == PARTIAL_COMMIT);
    final_count = final_count + (CURRENT.log[position - 1] == FINAL_COMMIT)
  }
  skip
}

/* A replaced compute keeps executing, but commits nothing more. */
proctype run_compute(byte term) {
  do
  :: d_step {
       C.write_phase == SENT ->
       C.write_phase = (write_kind == OUTSIDE_EFFECT -> RECORDED : EXECUTED);
       if
       :: write_kind == OUTSIDE_EFFECT -> append_entry(NO_REPEAT)
       :: write_kind == PROCEDURE -> append_entry(PARTIAL_COMMIT)
       :: else
       fi
     }
#ifdef WITHOUT_NO_REPEAT_FLUSH
  :: d_step { C.write_phase == RECORDED -> effect_count++; C.write_phase = EXECUTED }
#else
  :: d_step { C.write_phase == RECORDED && C.flush_lsn == C.length -> effect_count++; C.write_phase = EXECUTED }
#endif
  :: d_step {
       C.write_phase == EXECUTED ->
       C.write_phase = INSERTED;
       if
       :: write_kind == BLOCK_COMMIT && term > 0 /* The block ended with the first compute. */
       :: else -> append_entry(FINAL_COMMIT); C.write_lsn = C.length
       fi
     }
  :: d_step { C.latest_commit_lsn < C.write_lsn -> C.latest_commit_lsn = C.write_lsn }
#ifdef WITHOUT_PUBLISH_BEFORE_VISIBLE
  :: d_step { C.write_phase == INSERTED -> C.is_write_visible = 1; C.write_phase = VISIBLE }
#else
  :: d_step { C.write_phase == INSERTED && C.latest_commit_lsn >= C.write_lsn -> C.is_write_visible = 1; C.write_phase = VISIBLE }
#endif
  :: d_step {
       C.is_write_visible && !C.is_pruned ->
#ifndef WITHOUT_CLEANUP_DEPENDENCY
       C.page_dependency = C.write_lsn;
#endif
       C.is_pruned = 1
     }
  :: d_step { term == current_term && C.commit_lsn < C.length -> C.commit_lsn++ }
  :: d_step { C.flush_lsn < C.commit_lsn -> C.flush_lsn = C.commit_lsn }
  od
}

/* The successor inherits the committed prefix and any part of the rest. */
inline start_term(end_lsn) {
  computes[current_term + 1].start = end_lsn;
  current_term++;
  CURRENT.length = CURRENT.start;
  CURRENT.commit_lsn = CURRENT.start;
  CURRENT.flush_lsn = CURRENT.start;
  CURRENT.latest_commit_lsn = CURRENT.start;
  for (position : 1 .. CURRENT.start) {
    CURRENT.log[position - 1] = computes[current_term - 1].log[position - 1];
    CURRENT.write_lsn = (CURRENT.log[position - 1] == FINAL_COMMIT -> position : CURRENT.write_lsn)
  }
  CURRENT.is_write_visible = CURRENT.write_lsn > 0
}

proctype swap_computes() {
  do
  :: d_step { current_term < TERMS - 1 -> start_term(CURRENT.commit_lsn) }
  :: d_step { current_term < TERMS - 1 && CURRENT.commit_lsn < CURRENT.length -> start_term(CURRENT.commit_lsn + 1) }
  :: d_step { current_term < TERMS - 1 -> start_term(CURRENT.length) }
  od
}

inline send_request(request, new_term) {
  request.term = new_term;
  request.phase = SENT;
  request.is_confirmed = 0;
  request.dependency = 0
}

#define is_outstanding(request) (request.phase == SENT || request.phase == HELD)
#define can_confirm(request) (is_outstanding(request) && request.term == current_term)
#define can_resolve(request) (is_outstanding(request) && request.term < current_term)
#ifdef WITHOUT_COMMIT_WAIT
#define can_release(request) (request.phase == HELD && request.is_confirmed)
#else
#define can_release(request) \
  (request.phase == HELD && request.is_confirmed && request.dependency <= computes[request.term].commit_lsn)
#endif
#ifdef WITHOUT_SURVIVAL_CHECK
#define has_survived(request) (request.phase == HELD)
#else
#define has_survived(request) (request.phase == HELD && request.dependency <= get_term_end(request.term))
#endif

inline resolve_write() {
  count_commits(computes[write.term].start, get_term_end(write.term));
#ifdef WITHOUT_REMAINING_WORK_FLAG
  final_count = final_count + partial_count;
#endif
  if
  :: has_survived(write) -> is_write_shown = 1; write.phase = FINISHED
#ifndef WITHOUT_REQUEST_RECORDS
  /* The record has the reply, or the client gets 08007. */
  :: !has_survived(write) && get_term_end(write.term) > computes[write.term].start ->
    is_write_shown = is_write_shown || final_count > 0;
    write.phase = FINISHED
#endif
  :: else ->
    if
#ifndef WITHOUT_FAILED_TRANSACTION
    :: write_kind == BLOCK_COMMIT -> is_write_refused = 1; write.phase = FINISHED /* 40001 */
#endif
    :: else -> send_request(write, current_term); CURRENT.write_phase = SENT
    fi
  fi
}

proctype run_writing_session() {
  d_step { send_request(write, 0); computes[0].write_phase = SENT }
  do
  :: d_step { can_confirm(write) -> write.is_confirmed = 1 }
  :: d_step {
       write.phase == SENT && computes[write.term].write_phase == VISIBLE ->
       write.dependency = computes[write.term].write_lsn;
       write.phase = HELD
     }
  :: d_step {
       can_release(write) ->
       is_write_shown = 1;
       write.phase = FINISHED;
       /* baton.get_session_lsn covers every acknowledged commit. */
#ifdef WITHOUT_LATEST_COMMIT_POSITION
       assert(computes[write.term].flush_lsn >= write.dependency)
#else
       assert(computes[write.term].latest_commit_lsn >= write.dependency)
#endif
     }
  :: d_step { can_resolve(write) -> resolve_write() }
  od
}

inline execute_read(compute) {
  has_read_seen_write = compute.is_write_visible;
#ifndef WITHOUT_READ_DEPENDENCY
  position = (compute.is_pruned -> compute.page_dependency : (compute.is_write_visible -> compute.write_lsn : 0));
  read.dependency = (position < compute.latest_commit_lsn -> position : compute.latest_commit_lsn);
#endif
  read.phase = HELD
}

inline release_read() {
  assert(has_read_seen_write || !must_read_see_write); /* P3 */
  is_write_shown = is_write_shown || has_read_seen_write;
  read.phase = FINISHED
}

#ifdef WITHOUT_CONFIRMED_TICKET
#define can_release_after_swap has_survived(read)
#else
#define can_release_after_swap (has_survived(read) && read.is_confirmed)
#endif

proctype run_reading_session() {
  /* The proxy may not know of the latest swap. */
  if
  :: d_step { must_read_see_write = is_write_shown; send_request(read, current_term) }
  :: d_step { current_term > 0 -> must_read_see_write = is_write_shown; send_request(read, current_term - 1) }
  fi;
  do
  :: d_step { can_confirm(read) -> read.is_confirmed = 1 }
  :: d_step { read.phase == SENT -> execute_read(computes[read.term]) }
  :: d_step { can_release(read) || can_resolve(read) && can_release_after_swap -> release_read() }
  :: d_step { can_resolve(read) && !can_release_after_swap -> send_request(read, current_term) }
  od
}

proctype check_promises() {
  do
  :: d_step {
       count_commits(0, CURRENT.commit_lsn);
       assert(partial_count <= 1 && final_count <= 1 && effect_count <= 1); /* Nothing is applied twice. */
       assert(!is_write_shown || final_count == 1);                         /* P1, for readers too. */
       assert(!is_write_refused || final_count == 0)                        /* P5 */
     }
  od
}

init {
  byte term;
  atomic {
    if
    :: write_kind = STATEMENT
    :: write_kind = PROCEDURE
    :: write_kind = OUTSIDE_EFFECT
    :: write_kind = BLOCK_COMMIT
    fi;
    for (term : 0 .. TERMS - 1) { run run_compute(term) }
    run swap_computes();
    run run_writing_session();
    run run_reading_session();
    run check_promises()
  }
}

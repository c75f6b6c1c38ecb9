/*
 * Recovery by pairs, with exclusions, loses no acknowledged fact, which is a commit or a vote.
 * Faults: reboots, empty disks, and one older copy at a time that no witness detects.
 * With ETCD_RESTORE, etcd can return to any list of exclusions at any time, and the bucket is a second witness.
 * With BUCKET_RESTORE, both lists can return together. Recovery then loses facts, so only WARM_BY_CERTIFICATE is checked.
 * WITHOUT_<RULE> removes one safety rule, and WITH_<RULE> adds a rejected one.
 */

#ifndef REBOOTS
#define REBOOTS 2
#endif
#ifndef EXCLUSIONS
#define EXCLUSIONS 1
#endif
#if defined(ETCD_RESTORE) && !defined(WITHOUT_BUCKET)
#define WITNESSES 2
#else
#define WITNESSES 1
#endif
#define NOBODY 4
#define bit_of(index) (1 << (index))
#define has(set, index) (((set) >> (index)) & 1)
#define count(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3))
#define get_maximum(left, right) ((left) > (right) -> (left) : (right))

/* Generation 0 has the members {0, 1, 2}, generation 2 has {0, 1, 3}, and generation 1 is joint. */
#define OLD_MEMBERS 7
#define NEW_MEMBERS 11
#ifdef MEMBERSHIP
#define ATOMIC_QUORUMS
#define KEEPERS 4
#else
#define KEEPERS 3
#endif
#define get_voters(generation) ((generation < 2 -> OLD_MEMBERS : 0) | (generation > 0 -> NEW_MEMBERS : 0))
#define is_quorum(set, generation) \
  ((set & ~get_voters(generation)) == 0 && (generation == 2 || count(set & OLD_MEMBERS) >= 2) && \
   (generation == 0 || count(set & NEW_MEMBERS) >= 2))

/* The fields without a comment are sets of exclusions. */
typedef Disk {
  unsigned exclusions : EXCLUSIONS;
  unsigned open : EXCLUSIONS;
  unsigned releasing : EXCLUSIONS;
  unsigned certificates : EXCLUSIONS;
  bit has_fact;            /* The fact is stored. */
  bit is_stale;            /* The keeper knows that it has lost data. */
  unsigned generation : 2; /* Of the configuration. */
  byte incarnations[3]     /* The latest known one of each keeper. */
}
typedef Memory {
  unsigned listed_exclusions : EXCLUSIONS;
  unsigned confirmed_certificates : EXCLUSIONS;
  bit is_active = 1;
  unsigned unread_witnesses : WITNESSES;
  unsigned active_peers : 4;      /* Peers that have answered as active. */
  unsigned intact_peers : 4;      /* Peers that have answered as not stale. */
  unsigned seen_certificates : 8; /* For each exclusion, the peers whose answer had its certificate. */
  unsigned revoking_peers : 8;    /* For each exclusion, the peers that have erased its certificate. */
  unsigned released_peers : 8     /* Those of them after which the excluded keeper was polled. */
}
#define get_peers(sets, exclusion) (((sets) >> (4 * (exclusion))) & 15)
#define peer_bit(exclusion, peer) bit_of(4 * (exclusion) + (peer))

#define SNAPSHOT KEEPERS
Disk disks[KEEPERS + 1];
Memory memories[KEEPERS];
#define D disks[keeper]
#define M memories[keeper]

/* The owner of an exclusion forms no quorum with its excluded keeper. */
byte owners[2] = NOBODY, excluded_keepers[2] = NOBODY;
#define get_owned(keeper) ((owners[0] == keeper) | (owners[1] == keeper) << 1)
#define get_pair(exclusion) (bit_of(owners[exclusion]) | bit_of(excluded_keepers[exclusion]))
/* The exclusions that each witness lists. Witness 0 is etcd. */
byte listings[WITNESSES], exclusion_count;
#define listed_by_all (listings[0] & listings[WITNESSES - 1])
#define listed_by_any (listings[0] | listings[WITNESSES - 1])

byte boot_counts[3], reboot_count, snapshot_owner = NOBODY, rolled_back_keeper = NOBODY;
bit is_committed;
/* The exclusions that their certifier has seen in the bucket without interruption, from a time before any restore of etcd. */
byte watched_exclusions;
bit has_restored_etcd;
#ifdef BUCKET_RESTORE
#define checks_recovery false
#else
#define checks_recovery is_committed
#endif
hidden byte item;

inline copy_disk(target, source) {
  disks[target].exclusions = disks[source].exclusions;
  disks[target].open = disks[source].open;
  disks[target].releasing = disks[source].releasing;
  disks[target].certificates = disks[source].certificates;
  disks[target].has_fact = disks[source].has_fact;
  disks[target].is_stale = disks[source].is_stale;
  disks[target].generation = disks[source].generation;
  for (item : 0 .. 2) { disks[target].incarnations[item] = disks[source].incarnations[item] }
}

inline erase_disk(index) {
  disks[index].exclusions = 0; disks[index].open = 0; disks[index].releasing = 0; disks[index].certificates = 0;
  disks[index].has_fact = 0; disks[index].is_stale = (index != SNAPSHOT); disks[index].generation = 0;
  for (item : 0 .. 2) { disks[index].incarnations[item] = 0 }
}

inline clear_answers() {
  M.active_peers = 0; M.intact_peers = 0; M.seen_certificates = 0; M.confirmed_certificates = 0; M.listed_exclusions = 0
}

inline discard_answer(receiver, sender) {
  memories[receiver].active_peers = memories[receiver].active_peers & ~bit_of(sender);
  memories[receiver].intact_peers = memories[receiver].intact_peers & ~bit_of(sender);
  memories[receiver].seen_certificates = memories[receiver].seen_certificates & ~(17 << sender);
  memories[receiver].confirmed_certificates = memories[receiver].confirmed_certificates & ~get_owned(sender)
}

inline reboot() {
  clear_answers();
  M.is_active = 0; M.unread_witnesses = bit_of(WITNESSES) - 1; M.revoking_peers = 0; M.released_peers = 0;
#ifndef ATOMIC_QUORUMS
  boot_counts[keeper]++;
  D.incarnations[keeper] = boot_counts[keeper];
#endif
  reboot_count++
}

#ifdef ATOMIC_QUORUMS
/* A certificate survives the step to the joint configuration, which keeps the members. */
inline adopt_generation(index, new_generation) {
  if
  :: new_generation > disks[index].generation ->
    disks[index].generation = new_generation;
    disks[index].certificates = (new_generation == 1 -> disks[index].certificates : 0)
  :: else
  fi
}
#define receive_message(receiver, sender) adopt_generation(receiver, disks[sender].generation)
#else
inline receive_message(receiver, sender) {
  for (item : 0 .. 2) {
    if
    :: disks[sender].incarnations[item] > disks[receiver].incarnations[item] ->
      disks[receiver].incarnations[item] = disks[sender].incarnations[item];
      discard_answer(receiver, item)
    :: else
    fi
  }
}
#endif

/* An exclusion ends for the log once every voter outside its pair has erased the certificate. */
#define get_certifiers(exclusion, keeper) (get_voters(disks[keeper].generation) & ~get_pair(exclusion))
#define is_in_force(exclusion, keeper) \
  (has(disks[keeper].exclusions, exclusion) && \
   (get_certifiers(exclusion, keeper) & ~get_peers(memories[keeper].released_peers, exclusion)) != 0)
#ifdef WITHOUT_EXCLUSION_IN_QUORUMS
#define excludes_any(keeper, set) false
#else
#define excludes_any(keeper, set) \
  (is_in_force(0, keeper) && has(set, excluded_keepers[0]) || is_in_force(1, keeper) && has(set, excluded_keepers[1]))
#endif

/* The recovery rule. */
#ifdef WITHOUT_ETCD_READ
#define is_listed_in_etcd(exclusion) (exclusion < exclusion_count)
#else
#define is_listed_in_etcd(exclusion) has(M.listed_exclusions, exclusion)
#endif
#define has_certifier(exclusion, members) ((get_peers(M.seen_certificates, exclusion) & members) != 0)
#define get_closed_peer(exclusion, members) \
  (is_listed_in_etcd(exclusion) && has(members & get_pair(exclusion), keeper) && has_certifier(exclusion, members) -> \
   get_pair(exclusion) & ~bit_of(keeper) : 0)
#define get_unread(members) (members & ~M.active_peers & ~get_closed_peer(0, members) & ~get_closed_peer(1, members))
#define intact_keepers (M.intact_peers | (D.is_stale -> 0 : bit_of(keeper)))
#define is_read(members) ((get_unread(members) & (get_unread(members) - 1)) == 0 || (get_unread(members) & ~intact_keepers) == 0)
#ifdef WITHOUT_RECOVERY_IN_NEW_MEMBERS
#define has_recovered (D.generation == 2 -> is_read(NEW_MEMBERS) : is_read(OLD_MEMBERS))
#elif defined(MEMBERSHIP)
#define has_recovered ((D.generation == 2 || is_read(OLD_MEMBERS)) && (D.generation == 0 || is_read(NEW_MEMBERS)))
#elif defined(WITH_TIMEOUT)
#define has_recovered (is_read(OLD_MEMBERS) || !D.is_stale && M.intact_peers != 0)
#elif defined(WITH_TRUST_IN_UNPROVEN_PEERS)
#define has_recovered (is_read(OLD_MEMBERS) || count(M.intact_peers) == 2)
#else
#define has_recovered is_read(OLD_MEMBERS)
#endif

inline activate_log() {
#ifndef WITHOUT_CONFIRMATION
  D.certificates = D.certificates & M.confirmed_certificates;
#endif
  clear_answers();
  M.is_active = 1;
  D.is_stale = 0;
  rolled_back_keeper = (rolled_back_keeper == keeper -> NOBODY : rolled_back_keeper)
}

inline restore_exclusions(set) { D.exclusions = D.exclusions | set }

inline read_witness(witness) {
#ifndef WITHOUT_RESTORE_FROM_ETCD
  restore_exclusions(listings[witness] & get_owned(keeper));
#endif
  D.open = D.open & listings[witness];
  M.unread_witnesses = M.unread_witnesses & ~bit_of(witness)
}

#define may_roll_back (rolled_back_keeper == NOBODY || rolled_back_keeper == keeper)
/* One reboot is reserved for the restore of a snapshot. */
#define may_reboot (reboot_count < REBOOTS - (snapshot_owner != NOBODY))

proctype run_keeper(byte keeper) {
  do
  :: d_step { snapshot_owner == NOBODY && reboot_count < REBOOTS -> copy_disk(SNAPSHOT, keeper); snapshot_owner = keeper }
  :: d_step { may_reboot -> reboot() }
  :: d_step { may_reboot ->
       erase_disk(keeper); D.generation = (keeper == 3);
       rolled_back_keeper = (rolled_back_keeper == keeper -> NOBODY : rolled_back_keeper); reboot() }
  :: d_step { snapshot_owner == keeper && may_roll_back ->
       copy_disk(keeper, SNAPSHOT); erase_disk(SNAPSHOT); snapshot_owner = NOBODY; rolled_back_keeper = keeper; reboot() }
  :: d_step { has(M.unread_witnesses, 0) -> read_witness(0) }
#if WITNESSES == 2
  :: d_step { has(M.unread_witnesses, 1) -> read_witness(1) }
#endif
#ifndef ATOMIC_QUORUMS
  :: d_step { !M.is_active && M.unread_witnesses == 0 -> M.listed_exclusions = M.listed_exclusions | listed_by_all }
  :: d_step { !M.is_active && has_recovered -> activate_log() }
#endif
  od
}

/* Keepers 0 and 1 are symmetric. */
#define is_canonical_exclusion (exclusion_count > 0 || keeper == 0 || keeper > 1 && peer != 1)
#define is_peer (has(get_voters(D.generation), keeper) && has(get_voters(D.generation), peer))

inline poll_peer(peer) {
  receive_message(peer, keeper); receive_message(keeper, peer); discard_answer(keeper, peer);
  D.has_fact = D.has_fact | disks[peer].has_fact;
#ifndef WITHOUT_RESTORE_FROM_CERTIFICATE
  restore_exclusions(disks[peer].certificates & get_owned(keeper));
#endif
  M.active_peers = M.active_peers | memories[peer].is_active << peer;
  M.intact_peers = M.intact_peers | (1 - disks[peer].is_stale) << peer;
  M.seen_certificates = M.seen_certificates | (has(disks[peer].certificates, 0) | has(disks[peer].certificates, 1) << 4) << peer;
  M.confirmed_certificates = M.confirmed_certificates | (disks[peer].is_stale -> 0 : D.certificates & disks[peer].open)
}

proctype contact_peer(byte keeper; byte peer) {
  do
  :: d_step { exclusion_count < EXCLUSIONS && !has(M.unread_witnesses, 0) && is_peer && is_canonical_exclusion ->
       owners[exclusion_count] = keeper; excluded_keepers[exclusion_count] = peer;
       for (item : 0 .. WITNESSES - 1) { listings[item] = listings[item] | bit_of(exclusion_count) }
       D.exclusions = D.exclusions | bit_of(exclusion_count); D.open = D.open | bit_of(exclusion_count);
       exclusion_count++ }
#ifndef ATOMIC_QUORUMS
  :: d_step { !M.is_active -> poll_peer(peer) }
#endif
  od
}

#define OWNER_DISK disks[owners[exclusion] % KEEPERS]
#define OWNER_MEMORY memories[owners[exclusion] % KEEPERS]
#ifdef WITHOUT_RELEASING_PHASE
#define is_releasing has(OWNER_DISK.exclusions, exclusion)
#else
#define is_releasing has(OWNER_DISK.releasing, exclusion)
#endif
#define is_released_at_witnesses (is_releasing && OWNER_MEMORY.unread_witnesses == 0 && !has(listed_by_any, exclusion))
#define is_certifier has(get_certifiers(exclusion, owners[exclusion] % KEEPERS), keeper)

#ifdef WITHOUT_LISTS_FOR_WARMTH
#define listed_for_warmth listings[0]
#elif defined(BUCKET_RESTORE) && !defined(WITHOUT_BUCKET_WATCH)
#define listed_for_warmth (listed_by_all & watched_exclusions)
#else
#define listed_for_warmth listed_by_all
#endif

proctype run_certifier(byte keeper; byte exclusion) {
  do
  :: d_step { has(OWNER_DISK.open, exclusion) && is_certifier && OWNER_MEMORY.is_active && M.is_active ->
       receive_message(keeper, owners[exclusion]);
#ifndef WITHOUT_COPY
       D.has_fact = D.has_fact | OWNER_DISK.has_fact;
#endif
       D.certificates = D.certificates | bit_of(exclusion) }
#ifdef BUCKET_RESTORE
  :: d_step { !has_restored_etcd && has(D.certificates & listed_by_all, exclusion) ->
       watched_exclusions = watched_exclusions | bit_of(exclusion) }
#endif
#ifdef WARM_BY_CERTIFICATE
  /* An active holder of a certificate whose exclusion is listed has the fact, whatever the other two disks hold. */
  :: d_step { is_committed && M.is_active && has(D.certificates & listed_for_warmth, exclusion) && !D.has_fact -> assert(false) }
#endif
  :: d_step { is_releasing && is_certifier ->
#ifndef WITHOUT_REVOCATION
       D.certificates = D.certificates & ~bit_of(exclusion);
#endif
#ifdef ATOMIC_QUORUMS
       OWNER_MEMORY.released_peers = OWNER_MEMORY.released_peers | peer_bit(exclusion, keeper)
#else
       OWNER_MEMORY.revoking_peers = OWNER_MEMORY.revoking_peers | peer_bit(exclusion, keeper)
#endif
     }
  od
}

inline erase_exclusion() {
  OWNER_DISK.exclusions = OWNER_DISK.exclusions & ~bit_of(exclusion);
  OWNER_DISK.open = OWNER_DISK.open & ~bit_of(exclusion);
  OWNER_DISK.releasing = OWNER_DISK.releasing & ~bit_of(exclusion);
  OWNER_MEMORY.released_peers = OWNER_MEMORY.released_peers & ~(15 << 4 * exclusion);
  OWNER_MEMORY.revoking_peers = OWNER_MEMORY.revoking_peers & ~(15 << 4 * exclusion)
}

proctype release_exclusion(byte exclusion) {
  do
  :: d_step { has(OWNER_DISK.exclusions, exclusion) ->
       OWNER_DISK.open = OWNER_DISK.open & ~bit_of(exclusion); OWNER_DISK.releasing = OWNER_DISK.releasing | bit_of(exclusion) }
  :: d_step { is_releasing && !has(OWNER_MEMORY.unread_witnesses, 0) -> listings[0] = listings[0] & ~bit_of(exclusion) }
#if WITNESSES == 2
  :: d_step { is_releasing && !has(OWNER_MEMORY.unread_witnesses, 1) ->
       listings[1] = listings[1] & ~bit_of(exclusion); watched_exclusions = watched_exclusions & ~bit_of(exclusion) }
#endif
#ifdef BUCKET_RESTORE
  :: d_step { exclusion < exclusion_count ->
       for (item : 0 .. 1) { listings[item] = listings[item] | bit_of(exclusion) }
       has_restored_etcd = 1 }
  :: d_step { exclusion < exclusion_count -> listings[0] = listings[0] ^ bit_of(exclusion); has_restored_etcd = 1 }
#elif defined(ETCD_RESTORE)
  :: d_step { exclusion < exclusion_count -> listings[0] = listings[0] ^ bit_of(exclusion) }
#endif
  /* Instead of a poll, the owner sees a marker that the excluded keeper has made since. It has only that keeper's incarnation. */
  :: d_step { is_released_at_witnesses ->
#if !defined(ATOMIC_QUORUMS) && !defined(WITHOUT_INCARNATION_OF_MARKER)
       item = excluded_keepers[exclusion];
       if
       :: disks[item].incarnations[item] > OWNER_DISK.incarnations[item] ->
         OWNER_DISK.incarnations[item] = disks[item].incarnations[item]; discard_answer(owners[exclusion], item)
       :: else
       fi;
#endif
       erase_exclusion() }
  /* The poll of the excluded keeper that follows the record of the release. */
  :: d_step { is_released_at_witnesses || get_peers(OWNER_MEMORY.revoking_peers, exclusion) != 0 ->
#ifndef WITHOUT_POLL_AT_RELEASE
       receive_message(owners[exclusion], excluded_keepers[exclusion]);
#endif
       if
       :: is_released_at_witnesses -> erase_exclusion()
       :: else ->
         OWNER_MEMORY.released_peers = OWNER_MEMORY.released_peers | OWNER_MEMORY.revoking_peers & 15 << 4 * exclusion
       fi;
       OWNER_MEMORY.revoking_peers = OWNER_MEMORY.revoking_peers & ~(15 << 4 * exclusion) }
  od
}

#ifdef ATOMIC_QUORUMS
#include "atomic_quorums.pml"
#else
/* By symmetry, keepers 0 and 1 acknowledge the fact. An acknowledgement can arrive at any later time. */
typedef Acknowledgement { bit is_sent; byte incarnations[2] }
Acknowledgement acknowledgements[2];
#define accepts(keeper, peer) \
  (acknowledgements[keeper].is_sent && acknowledgements[keeper].incarnations[peer] <= acknowledgements[peer].incarnations[peer])
#define lacks_fact(keeper) (memories[keeper].is_active && !disks[keeper].has_fact)

inline acknowledge_fact(keeper) {
  disks[keeper].has_fact = 1;
  for (item : 0 .. 1) { acknowledgements[keeper].incarnations[item] = disks[keeper].incarnations[item] }
  acknowledgements[keeper].is_sent = 1
}

active proctype run_writer() {
  do
  :: d_step { !is_committed && memories[0].is_active && !excludes_any(0, 3) -> acknowledge_fact(0) }
  :: d_step { !is_committed && memories[1].is_active && !excludes_any(1, 3) -> acknowledge_fact(1) }
  :: d_step { accepts(0, 1) && accepts(1, 0) ->
       for (item : 0 .. 3) { acknowledgements[item / 2].is_sent = 0; acknowledgements[item / 2].incarnations[item % 2] = 0 }
       is_committed = 1 }
  :: d_step { checks_recovery && lacks_fact(0) + lacks_fact(1) + lacks_fact(2) >= 2 -> assert(false) }
  od
}
#endif

init {
  byte keeper, index;
  atomic {
#ifdef ATOMIC_QUORUMS
    start_quorums();
#endif
    for (keeper : 0 .. KEEPERS - 1) {
      run run_keeper(keeper);
      for (index : 1 .. KEEPERS - 1) { run contact_peer(keeper, (keeper + index) % KEEPERS) }
      for (index : 0 .. EXCLUSIONS - 1) { run run_certifier(keeper, index) }
    }
    for (index : 0 .. EXCLUSIONS - 1) { run release_exclusion(index) }
  }
}

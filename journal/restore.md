# Restoring a tenant in place

**Problem.** A point-in-time restore was a branch with another name and URL, and a deletion was final.

| Option | Verdict |
| --- | --- |
| Branch the old end, and delete the old timeline | A branch has no restore points before its own start |
| Keep the old record in the catalog under a hidden name | Agents, proxies, repair and listings would each need an exception, and its log would still accept a writer |
| **Defer the deletion of the old timeline's objects** | Chosen. A restore is a forced recovery from an earlier point. The deleted log fences the old writer, and a branch needs only object storage, so undeletion is the same mechanism |

A first version ended the retained history at the commit position read just before the catalog write. That was wrong: commits that
were acknowledged until the compute ended were in neither history. The controller now fences the writer, and keeps the tail that an
election would adopt. Deletion records are not in the catalog's backup, so losing etcd loses
the list of retained histories and leaves their objects in the bucket.

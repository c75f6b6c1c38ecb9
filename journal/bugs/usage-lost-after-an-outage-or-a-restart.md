# Usage was lost after a long outage of the bucket, or a restart

Only the leader uploaded. After an outage of over three hours, the other controllers forgot their old hours at their first successful
read, so those hours were lost if the leader had failed. An hour that changed during its last upload was forgotten too, and `baton down`
lost up to five minutes.

Now each controller stores a closed hour before it forgets it, keeps one that has changed since, and stores everything when it is stopped.
`UsageObjectsTest.NoHourIsLostWhileOneControllerKeepsRunning` generates such histories.

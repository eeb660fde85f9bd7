# Where the time goes

## The question

At the target's 300 nodes of 128 ranks, 60% full: how far are a checkpoint, a rank's kill and a node's loss from what the hardware allows, and is the gap in work, in waiting, or in a few slow machines?
One machine cannot say, since it has no tail and no ports.

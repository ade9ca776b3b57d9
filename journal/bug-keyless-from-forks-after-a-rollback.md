# An executor that went back to 0.6.0 forked at `keylessFrom`

Two executors adopted a `keylessFrom`. One went back to 0.6.0, with its old rollup file, and passed that position and a keyless deployment. Upgraded again, it took its folder with no word, and served another chain: 16 blocks against 17. The folder recorded the rule, but not how far it had executed by it.

That record is now written with each cursor, and holds the cursor, as the ration's does. 0.6.0 moves only its own, which shows the gap. A folder that 0.6.0 took past the position is refused, and one that stayed short of it opens. Making 0.6.0 refuse the folder was the other option, but would forbid going back before the position too.

`TestAFolderThatTheReleaseTookPastKeylessFromIsRefused` covers it.

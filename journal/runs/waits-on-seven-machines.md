# What a read waits for on seven machines

**The question.** At 12,000 requests/s a serving machine, reads' median rose from 4.5 ms at 13fb601c to 13.4 at 166c9111, on machines that were half idle. Which of the window, held answers, packing and pinning
costs that? One machine cannot say, as it has no tunnel that competes for its cores, and no host that takes them away.

# 49 machines against 7

**The question.** Does a request cost the same on 49 machines as on 7, at the same load a machine, and what gives way first? On 282b1eab it cost 1.5 times as much.
One machine cannot say: as processes there, 49 nodes get a fiftieth of a real load each, and waking them is most of the cost.

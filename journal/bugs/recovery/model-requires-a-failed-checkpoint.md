# `TestRandomRecoveries` required tiles whose checkpoints it had made fail

- **Found by** a model, in seed 18 of [an attempt that was withdrawn](first-checkpoint-waits-for-budget.md).
- **Cause:** the model required every tile that was sealed 2 minutes before the loss of the SSDs. It also rejects every write of a checkpoint, which can last over 2 minutes.
  The recovery guide excepts failing capacity disks from that bound, and no product could meet it. So the model was wrong.
- **Fix:** the 2 minutes must have passed before the rejections begin. Seeds without rejections, and every tile from before the printed time, are checked as before.
- **Check:** with the rejections stretched to 3 minutes, the old model failed seeds 8 and 10 of 12, on tiles that were put during them. The new one passed all 12.

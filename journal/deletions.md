# Deleting mechanisms

## The problem

Several losses came from two pieces of code that judged the same thing differently. A review of 0.2 found four ways to restore
an object, two to restore a head and four estimators of a link's rate. It listed mechanisms that might not earn their place, without
trying any deletion. Each section below records one trial: what the deletion cost, or why the mechanism stays.

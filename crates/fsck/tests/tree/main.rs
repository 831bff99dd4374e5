//! Damage of each kind is found, and nothing that a live cluster does is taken for damage.

mod damage;
mod farm;
mod motion;
mod repairs;
mod seals;
